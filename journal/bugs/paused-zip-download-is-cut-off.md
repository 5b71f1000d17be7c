# A paused ZIP download was cut off

- **Found by** the independent test of phones.
- **Symptom.** The download ended after a pause of a minute.
- **Cause.** Only single files replaced the listener's idle timeout.
- **Fix.** Both archives start their responses in `ZipWriter.openDownload`, which allows the same pause of a day.
- **Test.** `cases/phone/paused_zip_download_is_cut_off_on_lan_listener.py`.
