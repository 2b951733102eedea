# A round miscounts its bytes, in two ways (RE1)

## A clock that is ahead

**Found by** a tester of recorded requests, who killed the hub's leader just after a round began. Its successor's clock was ten minutes ahead. A round of 5 s stated 604.8 s, and 151,102 bytes for 32,079.

**Cause.** The seconds were one voter's time of day less another's. So was the count's age, if the successor had not yet been told a count, which then reached back over earlier rounds.

**Fix.** A voter notes on its monotonic clock when a leader last told it that no round ran, and begins no count before that. The seconds go by the time of day only while that is within 1 s of the count's age, and else by the age.
The same script now states 5.8 s of at most 5.9, and 40,892 bytes. Its control states 42,046.

**Not chosen.** An inherited count could begin at age 0. But if the leader dies before any bank has heard of the round, nobody can date it later, and the election would be missing from the seconds even with true clocks.

**What stays.** A leader that has restarted and been told no count has only the time of day. So has a hub that finishes a round which it adopted from the banks.

**Test.** `BudgetTest`.

## A bank that joins

**Found by** `FaultRunTest` on a starved machine: the nodes counted 72,367 bytes and the link 126,470.

**Cause.** Not the admission, which waits for the round's end, but the 18 s before it. The applicant's nodes were running, and called the hub every 2 s on two lanes and each bank every 8 s.
The link's timeline shows 3.6 KB at each call to the hub. A listener counted a socket only once it knew the caller's site, and the applicant reports to nobody.
So any round missed about 2 KB a second while a bank waited to be admitted, and only a slow one missed more than the test allows.

**Fix.** A gateway that refuses a certificate counts that handshake as sent by its own site, with 768 bytes for what it cannot see: the caller's first packets, and its unanswered greetings to the other voters.
A hub with a standby counts it twice, since the standby is called alike and reports nothing. Notes to a bank that has left are counted too. After a refusal, a caller opens its second lane only once the first is answered, which halves its calls to the hub.

A real round of two banks and 400 accounts each was slowed to 76 s while a bank applied:

| | The manifest | The link |
|---|--:|--:|
| Before | 44,362 | 197,980 |
| After | 189,657 | 162,384 |

| Option | Why not |
|---|---|
| Count every socket that ends unnamed | A member counts its own unanswered calls, so each change of leader would be paid twice. Port scans would count too. |
| Count without a limit | Anybody who can reach a gateway could have any round refused. The limit is 16 KiB a second. |
| Call ever more rarely | A status shows a refusal for 8 s, and an admitted bank must be reachable at once. |

**Cost.** A waiting applicant now uses the bound as heartbeats do. By those figures, a round that small is refused if it lasts about two minutes beside one.

**Tests.** `OutsidersTest`, `MeterTest`.
