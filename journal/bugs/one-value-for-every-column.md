# A value that was declared for one column changed the others (I7)

**Found by** a tester of input files. SQL Server's `1=delete` also held for `is_settled` = 1, and nothing was saved.

**Cause.** A bare value went into every status, flag and operation, over what each knew.

**Fix.** Beside other such columns, a bare value leaves a flag's words alone, makes no known operation a status, and keeps numbered operations out of statuses.
Drafts and refusals give codes with their column. `__$operation` needs no declaration.

**Test.** `ChangeFeedsTest`.
