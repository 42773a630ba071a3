# Independent check of flow control, failovers, restarts and indexes

By a model that wrote none of these features. It checked [this list of promises](promises-0.5.0.md), and [restored the relaxed tests](test-debt-0.5.0.md).
