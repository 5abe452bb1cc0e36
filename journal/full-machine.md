# A full machine

[Thrift](thrift.md) moved the cliff and did not remove it. At three times its best load a machine still collapsed, and nodes shed bulk while CPU was idle.
[The manual](../docs/congestion.md#when-a-cpu-is-short) has the rules that replaced caution.
