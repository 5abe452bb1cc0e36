# promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
tests:
  # Only the instances named "ill" may alert. The others are well, founding, or a network's only authority.
  - interval: 1m
    input_series:
      - {series: 'up{job="lanternpost-relay", instance="ill"}', values: 0x200}
      - {series: 'up{job="other", instance="well"}', values: 0x200}
      - {series: 'lanternpost_relay_listed{instance="ill"}', values: 0x200}
      - {series: 'lanternpost_relay_running{instance="ill"}', values: 1x200}
      - {series: 'lanternpost_relay_listed{instance="well"}', values: 1x200}
      - {series: 'lanternpost_relay_running{instance="well"}', values: 1x200}
      - {series: 'lanternpost_inbox_room_bytes{instance="ill"}', values: 5x200}
      - {series: 'lanternpost_inbox_held_bytes{instance="ill"}', values: 95x200}
      - {series: 'lanternpost_inbox_room_bytes{instance="well"}', values: 50x200}
      - {series: 'lanternpost_inbox_held_bytes{instance="well"}', values: 0x200}
      - {series: 'lanternpost_inbox_loss_claims{instance="ill"}', values: 0x180 1x20}
      - {series: 'lanternpost_inbox_loss_claims{instance="well"}', values: 3x200}
      - {series: 'lanternpost_authority_clients_have_path{instance="ill"}', values: 0x200}
      - {series: 'lanternpost_authority_epoch{instance="ill"}', values: 7x200}
      - {series: 'lanternpost_authority_clients_have_path{instance="founding"}', values: 0x200}
      - {series: 'lanternpost_authority_epoch{instance="founding"}', values: 0x200}
      - {series: 'lanternpost_authority_spare_authorities{instance="ill"}', values: 0x200}
      - {series: 'lanternpost_authority_member_voting{instance="ill", member="a"}', values: 0x200}
      - {series: 'lanternpost_authority_spare_authorities{instance="only"}', values: 0x200}
      - {series: 'lanternpost_authority_member_voting{instance="only", member="a"}', values: 1x200}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 195m
        exp_samples:
          - {labels: '{alertname="LanternpostDown", instance="ill"}', value: 1}
          - {labels: '{alertname="LanternpostRelayNotListed", instance="ill"}', value: 1}
          - {labels: '{alertname="LanternpostInboxNearlyFull", instance="ill"}', value: 1}
          - {labels: '{alertname="LanternpostInboxLossClaimed", instance="ill"}', value: 1}
          - {labels: '{alertname="LanternpostAuthorityNoPath", instance="ill"}', value: 1}
          - {labels: '{alertname="LanternpostAuthorityNoSpare", instance="ill"}', value: 1}
