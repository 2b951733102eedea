# Every site saw who watches, and the hub the order of payments (T6, J33)

**Found by** a tester of privacy: a bank that had opted out read another's watched flow. The rest was in the manual, but beyond what banks have agreed to share.

**Fix.** Watched flows [stay at their bank](watches-share-a-quota.md). In outcomes of level 2, a bank serves only those in which it has an account.

A joint's score told the hub when money had gone out before it came in. Such a joint now gets the nearest score that unlike amounts have in the usual order. On three seeds of 200,000 accounts that changed no count of patterns found.
Scoring it just as the usual order took the busy list from 22 of 47 patterns to 20. The hub is still told where a like amount was paid on, which a flow's reason publishes.

**What stays.** The other bank of a payment can tell that an account is watched. Only that bank knows where the money went next, so it must be asked about that payment, or tell what continues all of them, which discloses far more.
Private retrieval would hide the question, and was not built. The Watch button says this.

**Test.** `WatchesTest` compares all links and the outcome with and without watches, and `FlowCaseTest` reads at other sites. `ScoringTest`.
