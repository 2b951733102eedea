# A learner whose site was restored was never promoted (J31)

**Found by** the log's simulation.

**How it showed.** On real processes `up` failed, and asked for the newcomer's folder to be set aside. In the simulation, a learner that had been out of reach also stopped a restored only voter, for a second overrule.

**Cause.** The learner had entries that the site had given up, so it stayed out like any voter. And it told of its own enrolment, which the restored log lacked.

**Fix.** A learner whose log has never counted it moves that log aside, once a leader of the same lineage has an overrule that it lacks. Its enrolment is logged again, with no second overrule.

**Wrong guess.** At first any leader of the same lineage would do. But without an overrule, the learner's complaint may be the only sign of a rollback.

**Cost.** The folders `set-aside-…` stay until an operator deletes them.

**Test.** `VoterChangeTest.aLearnerWhoseSiteIsRestoredIsPromoted`. All six settings failed before, and each has passed 200 seeds.
