# page-plays-another-call

Found by a model that tested the page in a browser. Audio that arrived after the user had opened another call
or signed out played there. A sign-out left another tab's download running, and a paused node left the
previous call under the next URL.

**Cause.** No request belonged to a page or a sign-in.

**Fix.** A navigation clears the page and cancels its requests. A sign-out in any tab also cancels downloads
and revokes the audio.

**Test.** `test_late_audio_does_not_play_after_its_page`,
`test_sign_out_ends_the_player_and_the_download_of_another_tab` and
`test_previous_call_is_not_shown_while_the_node_is_paused` in `tests/integration/test_page.py`.

**Cost.** None.
