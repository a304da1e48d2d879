# STORE-3. One reader's slow exports can fill every disk and stop all uploads

State: fixed.

**How it showed.** A reader opened one export on each node and read slowly. The disks had room for the live uploads one and a half times.
Without the reader, 4,000 replacements took 14 s. With it, about half of them still got `disk_full` after 90 s.

**Cause.** An export pins every payload that it needs, on its own node and at peers, and pins never gave way.

**Fix.** A pin now has a firmness, which travels with it to the peers. The store ignores a reader's pins while it has less than twice its reserve free, which is where it begins
to brake uploads, or has lately refused one. The administrator's exports and backups keep firm pins, since a backup must be possible on a full disk.

**Cost.** On a nearly full disk, a reader's export that outlasts the window may fail, and must be started again. The peers' service `payloads/pin` went from format 1 to 2.

**Test.** `TestOneReaderWhoExportsSlowlyDoesNotStopTheUploads` and `TestAPeerThatIsShortOfRoomKeepsOnlyWhatIsFirmlyPinned`.

**An independent attack** read the fix, and found nothing.
