# Prometheus rules for a fleet that is scraped as the job "roost".
# docs/alarms.md says what to do about each. The thresholds are a place to start.
# Test a change with: promtool test rules tests/alerts.yml

groups:
  - name: roost
    rules:
      # A fleet that is down reports nothing, so no rule about its own figures can fire.
      - alert: RoostFleetDown
        expr: absent(roost_ready{job="roost"} == 1)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No node is ready, or none can be scraped" }

      - alert: RoostFleetDegraded
        expr: sum by (job) (sum_over_time(roost_ready[5m])) / sum by (job) (count_over_time(up{job="roost"}[5m])) < 0.5
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Most nodes are down, or keep going down" }

      - alert: RoostRequestsFailing
        expr: sum by (job) (rate(roost_requests_total{outcome=~"retry|unknown"}[2m])) / sum by (job) (rate(roost_requests_total[2m])) > 0.001
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Requests are not being answered within 20 s" }

      - alert: RoostRequestsRefused
        expr: sum by (job) (rate(roost_requests_total{outcome="overloaded"}[2m])) / sum by (job) (rate(roost_requests_total[2m])) > 0.5
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Most requests are refused with 429" }

      - alert: RoostDamage
        expr: increase(roost_damage_total[10m]) > 0 or (roost_damage_total > 0 unless last_over_time(roost_damage_total[1h] offset 10m))
        labels: { severity: page }
        annotations: { summary: "A node met a damaged or missing object" }

      - alert: RoostQuarantine
        expr: max by (job) (roost_quarantine_crashes) > 0
        labels: { severity: page }
        annotations: { summary: "SQL has crashed a node, and is being refused" }

      - alert: RoostSealStuck
        expr: min by (job) (roost_terms_being_sealed and roost_ready == 1) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A takeover has not finished, so that node's databases are down" }

      - alert: RoostRingFilling
        expr: roost_ring_free_slots / roost_ring_slots < 0.25
        for: 30s
        labels: { severity: page }
        annotations: { summary: "A log is running out of room" }

      - alert: RoostCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(roost_commit_wait_seconds_bucket[2m]))) > 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The p99 of commits is over a second" }

      - alert: RoostNodeDown
        expr: avg_over_time(up{job="roost"}[2m]) < 0.75
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A node cannot be scraped, or keeps coming and going" }

      - alert: RoostNodeNotReady
        expr: roost_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "A node runs, but owns nothing or answers for nothing" }

      - alert: RoostNodeFlapping
        expr: increase(roost_terms_lost_total[30m]) > 1.5
        labels: { severity: ticket }
        annotations: { summary: "A living node keeps being taken over" }

      - alert: RoostOverloaded
        expr: avg_over_time(roost_overloaded[2m]) > 0.25
        for: 3m
        labels: { severity: ticket }
        annotations: { summary: "A node is refusing work with 429" }

      - alert: RoostWritesFillMemory
        expr: roost_memory_bytes{use="writes"} / ignoring (use) roost_memory_capacity_bytes > 0.3
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "What writes leave behind is filling memory" }

      - alert: RoostBucketThrottling
        expr: sum by (job) (rate(roost_bucket_requests_total{outcome="throttled"}[5m])) / sum by (job) (rate(roost_bucket_requests_total[5m])) > 0.01
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The bucket keeps answering 503" }

      - alert: RoostBudgetShort
        expr: sum by (job) (rate(roost_bucket_requests_total{verb!="get"}[5m])) / sum by (job) (roost_budget_share_per_second{budget="writes"}) > 0.95
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "No budget is left for a failover" }

      - alert: RoostBucketErrors
        expr: sum by (job, instance, purpose) (rate(roost_bucket_requests_total{outcome="failed"}[5m])) / sum by (job, instance, purpose) (rate(roost_bucket_requests_total[5m])) > 0.2
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Requests to the bucket are failing" }
