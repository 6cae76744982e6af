# A quick store

Roost now speaks S3 Express's dialect: sessions, zonal and control endpoints, and listings that come in no order and take only a directory as their prefix. The test bucket does the same for a name that ends in `--x-s3`. The lab cannot seed such a bucket, since its seeder opens no session, so `express` still has ordered listings. All of this follows the providers' documents. Nothing has run on a real cloud.

## Measured

`express` at a scale of 0.15, for 40 s after 15 s of warm-up, with the `quick` profile. Three nodes, the bucket and the generator shared two cores of a busy machine, and used 1.4 of them. Each column is one run. The second was seeded through `--seeder`, with `AWS_SKIP_SIGNATURE=true`, since the test bucket takes unsigned requests.

| | `ab015441`, ordered listings | With Express's dialect, unordered |
|---|---|---|
| Commits a second | 448 | 448 |
| Commit p50 / p99, ms | 13.7 / 32.0 | 12.7 / 22.8 |
| A bare PUT's p99, ms | 16.9 | 18.9 |
| The generator's own lag, p99, ms | 3.75 | 2.55 |
| The nodes' CPU, µs a request | 1,557 | 1,561 |

The second is within 25 ms, but misses the workload's own marks of 12 / 20, and its wake p50 is 43 ms (35). No change aimed at a commit's latency, so the difference between the two may be the machine's load.

What is above the store's own time probably goes on waiting for a core, as the generator's lag suggests, and for the log's next segment, up to a third of a round trip. Neither share was measured by itself. [On eight cores](../docs/performance.md) an earlier build had 11.8 / 19.2 ms at full scale.

## Left to do

- Let the seeder write to such a bucket, and give `express` its name. Then run it at full scale.
- A listing there reads its whole directory, however little of it is wanted.
