# Certificate renewal

TLS checks a certificate only in the handshake. After the expiry the old stores keep their connections and their quorum, but accept no new
connection. The first store of a rolling renewal therefore never became ready, and the manual said to wait for it.

| Option | Verdict |
| --- | --- |
| Document a full restart after the expiry | A second procedure, for the day on which nobody reads the manual. |
| Accept expired peers | The expiry is the only revocation that there is. |
| Nodes reload their file (chosen) | One procedure before and after the expiry, and no restart. It also reaches batch workers that share one file. |

- etcd reads its certificate for each handshake but its CA only at its start, so a store restarts its member when that file changes.
- A CA is signed again with the same name and key, so the order in which machines get the files does not matter.
- A scheduler learns a worker's expiry from the handshake. A worker therefore reconnects after a reload, or the warning would never end.
- Importing `cryptography.x509` took 0.1 s on a loaded machine, so nodes import it only when asked for their expiry.
