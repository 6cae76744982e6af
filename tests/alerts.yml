# Which of deploy/alerts.yml's rules fire in each kind of outage: promtool test rules tests/alerts.yml
# A sample is 15 s, so "1x20" lasts five minutes.

rule_files: [../deploy/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a quick restart of the whole fleet raises nothing
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x20 0 0 1x40 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x20 stale _ 0 1x40 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: *firing
        eval_time: 12m
        exp_samples: []

  - name: every node dies
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x20 0x60 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x20 stale }
      - { series: 'up{job="roost",instance="b"}', values: 1x20 0x60 }
      - { series: 'roost_ready{job="roost",instance="b"}', values: 1x20 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m30s
        exp_samples: [{ labels: '{alertname="RoostFleetDown"}', value: 1 }]

  - name: service discovery finds no node
    interval: 15s
    input_series: []
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="RoostFleetDown"}', value: 1 }]

  - name: every node runs, and none is ready
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x20 0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m30s
        exp_samples: [{ labels: '{alertname="RoostFleetDown"}', value: 1 }]

  - name: every node is in a crash loop
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 }
      - { series: 'up{job="roost",instance="b"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'roost_ready{job="roost",instance="b"}', values: 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RoostFleetDegraded"}', value: 1 }
          - { labels: '{alertname="RoostNodeDown"}', value: 2 }

  - name: two nodes of three die
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x80 }
      - { series: 'up{job="roost",instance="b"}', values: 1x20 0x60 }
      - { series: 'roost_ready{job="roost",instance="b"}', values: 1x20 stale }
      - { series: 'up{job="roost",instance="c"}', values: 1x20 0x60 }
      - { series: 'roost_ready{job="roost",instance="c"}', values: 1x20 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="RoostFleetDegraded"}', value: 1 }
          - { labels: '{alertname="RoostNodeDown"}', value: 2 }

  - name: one node of three dies, which pages nobody
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x80 }
      - { series: 'up{job="roost",instance="b"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="b"}', values: 1x80 }
      - { series: 'up{job="roost",instance="c"}', values: 1x20 0x60 }
      - { series: 'roost_ready{job="roost",instance="c"}', values: 1x20 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="RoostNodeDown"}', value: 1 }]

  - name: most requests get 429
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_requests_total{job="roost",instance="a",outcome="answered"}', values: 0+10x80 }
      - { series: 'roost_requests_total{job="roost",instance="a",outcome="overloaded"}', values: 0+90x80 }
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: [{ labels: '{alertname="RoostRequestsRefused"}', value: 1 }]

  - name: a node meets damage before it is first scraped
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_damage_total{job="roost",instance="a"}', values: 1x80 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="RoostDamage"}', value: 1 }]
      - expr: *firing
        eval_time: 15m
        exp_samples: []

  - name: a node that has not joined does not hide a stuck seal
    interval: 15s
    input_series:
      - { series: 'up{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="a"}', values: 1x80 }
      - { series: 'roost_terms_being_sealed{job="roost",instance="a"}', values: 1x80 }
      - { series: 'up{job="roost",instance="b"}', values: 1x80 }
      - { series: 'roost_ready{job="roost",instance="b"}', values: 0x80 }
      - { series: 'roost_terms_being_sealed{job="roost",instance="b"}', values: 0x80 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m30s
        exp_samples: [{ labels: '{alertname="RoostSealStuck"}', value: 1 }]
