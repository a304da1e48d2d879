# Paging on silence and on old backups

In an independent check, eight hospitals stayed silent for 27 periods and no alert was even pending. The limits below were chosen by reasoning, not measured.

- **Silence follows from the ledger,** from the time of each site's last receipt. A rate of the receipts' counter would forget the silence at a restart, and could not know an exchange's period.
- **An exchange is silent after four periods, and a region after the staleness bound.** Clinics are often offline for hours, which does no harm until their uploads expire.
- **The metric counts the silent regions, and `status` names them.** Regions are free text, so a label for each has no bound.
- **The client reports a backup as saved.** A node knows only that it has sent the last byte, and would count a backup whose disk was full or whose check failed.
- **A cluster with no backup counts from its founding,** so that a new one does not page at once, and a forgotten timer still does.
