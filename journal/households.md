# Households looked like rings

Rows with a bank that is no member were refused or skipped. A household with two current accounts, a joint one and savings, at four banks, then has no salary and no rent, and
"keeps 99% of its money". The ledger now saves such rows as each account's totals, and the question was where a round should count them.

| Option | Verdict |
|---|---|
| An edge to one vertex for all non-members, or a loop | Changes vertices, labels and conductances, which the promises define without these rows |
| A class for each row, of its share of money with non-members | The search itself could use it, and would leave out a leaky bystander. But the hub would learn something of every account, at 2 or 3 bits each. Not built. |
| Add them to the banks' sums for the proposed groups | Takes households off the list, but only after they have taken its places. In `HouseholdsTest`, 20 of 40 rings are listed, as before. |
| That, and screen 32 groups a place first (kept) | 40 of 40 |

A screen is cheap, because these totals need only a bank's own rows: no ghosts, no edges. The hub sends it once the search is done, and the answers come beside the refined labels, so no trip is added. A bank
without such payments is not asked.

These are runs of real processes with four banks: 100,000 generated accounts, 40 planted rings of six shapes, and invented households with a year of salaries, rent and savings.

| Households | Release | Households listed | In the top 100 | Rings | Candidates | Bytes an account |
|--:|---|--:|--:|--:|--:|--:|
| 1,000 | 0.4 | 360 | 60 | 40 | 400 | 13.2 |
| 1,000 | This | 0 | 0 | 40 | 118 | 13.4 |
| 10,000 | 0.4 | 360 | 60 | 40 | 400 | 12.0 |
| 10,000 | This | 0 | 0 | 40 | 135 | 13.0 |

Every account had the same label under both. Times were not compared, as the machine was busy.

## Quiet nights

After a quiet night the search counts only where payments have changed, which banks tell from checksums of edges. A group whose totals with non-members had fallen, by a reversal or a window, would have stayed off the list. Those
totals are now in the same checksums, under the account's number in the ledger, because finding every row's number would cost a look-up for each account. Only the few rows of a probe are looked up.

## What is left

- Households beyond 32 groups a place, and a bystander with much outside money, took rings off the list until [each member was screened](bugs/bystander-takes-a-ring-off-the-list.md).
- A family business, or a household that deals only with members, still looks like a ring.
