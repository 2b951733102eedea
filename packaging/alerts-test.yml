# promtool test rules packaging/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a wholly dead site is critical, and one dead voter is not
    interval: 1m
    input_series:
      - {series: 'up{job="crosscut", site="north", instance="n1"}', values: 0+0x10}
      - {series: 'up{job="crosscut", site="north", instance="n2"}', values: 0+0x10}
      - {series: 'up{job="crosscut", site="south", instance="s1"}', values: 0+0x10}
      - {series: 'up{job="crosscut", site="south", instance="s2"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="CrosscutSiteDown", site="north"}', value: 1}

  - name: a site that never gets a first clustering is critical after a night
    interval: 1m
    input_series:
      - {series: 'up{job="crosscut", site="north"}', values: 1x1600}
      - {series: 'crosscut_ready{site="north"}', values: 1x1600}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 1590m
        exp_samples:
          - {labels: '{alertname="CrosscutNoClustering", site="north"}', value: 1}

  - name: a first burst of refused tokens alerts, since nodes list the count from zero
    interval: 1m
    input_series:
      - {series: 'up{job="crosscut", site="north"}', values: 1x10}
      - {series: 'crosscut_http_requests_total{site="north", status="401"}', values: 0 0 0 200 200 200}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="CrosscutTokensRefused"}', value: 1}

  - name: a trouble is critical
    interval: 1m
    input_series:
      - {series: 'up{job="crosscut", site="north"}', values: 1x10}
      - {series: 'crosscut_trouble{instance="n1", kind="disk"}', values: 1x10}
      - {series: 'crosscut_trouble{instance="n1", kind="version"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (instance, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{instance="n1", severity="critical"}', value: 1}

  - name: a certificate warns 30 days ahead
    interval: 1m
    input_series:
      - {series: 'up{job="crosscut", site="north"}', values: 1x10}
      - {series: 'crosscut_certificate_expiry_timestamp_seconds{holder="n4"}', values: 2500000x10}
      - {series: 'crosscut_certificate_expiry_timestamp_seconds{holder="n1"}', values: 2700000x10}
    promql_expr_test:
      - expr: count by (holder) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{holder="n4"}', value: 1}

  - name: a lost link refuses rounds, unless it is that to the hub which stands by
    interval: 1m
    input_series:
      - {series: 'up{job="crosscut", site="north"}', values: 1x10}
      - {series: 'crosscut_site_reachable{site="north", peer="hub"}', values: 0+0x10}
      - {series: 'crosscut_site_needed{site="north", peer="hub"}', values: 0+0x10}
      - {series: 'crosscut_site_reachable{site="north", peer="standby"}', values: 0+0x10}
      - {series: 'crosscut_site_needed{site="north", peer="standby"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="CrosscutSiteUnreachable", peer="standby"}', value: 1}
