# Backup never ends on a slow link

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** At 10 Mbit/s, 149 MiB were sent for 48 MiB of data, and nothing could be restored.
- **Cause.** A call had 30 s in all, even while its bytes flowed.
- **Fix.** A download fails on 30 s of silence. An upload shows no progress, so it gets another second for each 8 KiB. The script now sends 49 MiB, in 55 s.
- **Test.** The script.
- **Cost.** A server that takes an upload of 7 MiB and never answers holds it up for 15 minutes.
- **Set aside.** Counting the bytes that leave: a socket's buffer hides the last megabytes.
