# Tests of alerts.yaml that span days, and would take minutes at the interval of alerts_test.yaml. A value is given for each hour.
rule_files: [alerts.yaml]
evaluation_interval: 1h

tests:
  - name: an hour of each day with no AUROC hides no drift, whether it is a gap or the NaN of an earlier release
    interval: 1h
    input_series:
      - series: logitx_validation_auroc{job="logitx",instance="a",exchange="gaps"}
        values: _ 0.85x22 _ 0.85x22 _ 0.85x22 _ 0.85x22 _ 0.85x22 _ 0.85x22 _ 0.85x22 _ 0.7x22 _ 0.7x22
      - series: logitx_validation_auroc{job="logitx",instance="a",exchange="nan"}
        values: NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.7x22 NaN 0.7x22
      - series: logitx_validation_auroc{job="logitx",instance="a",exchange="steady"}
        values: NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22 NaN 0.85x22
    promql_expr_test:
      - expr: count by (exchange) (ALERTS{alertstate="firing",alertname="LogitxConsensusIsDrifting"})
        eval_time: 8d23h
        exp_samples: [{labels: '{exchange="gaps"}', value: 1}, {labels: '{exchange="nan"}', value: 1}]
