# Two reporters both had a source, for good

Status: fixed

**Found by** a model that tested a newsroom's work, and a model that tested the reporters' page in a browser.

**How it showed.** Alice took a source who wrote to her alone. It later wrote to all, Bob took it, and each page said "Taken by you". In a true race the loser's thread said that she had taken it, and a double click took a source and let it go.

**Cause.** Each reporter counted only the turns that they could open, and the first with the highest count won.

**Fix.** A turn cannot lose to one that was not sealed for its writer, and a new one counts on from the highest that its writer can see. That also settles what is stored. Only turns that took effect are shown. Taking over asks first and is news to the loser, and the second half of a double click is ignored.

**Cost.** There is none.

**Tests.** `TestATakeWinsOverOneThatItsWriterCannotRead`, `TestOnlyTheWinnerOfTwoTakesIsShown` and `TestTakingNeedsOneClickAndTakingOverAWord`.

**Found by the tester of that fix,** a model. A Take that no colleague could open outlasted the deletion of all the tips. It now goes with its writer's tips (`TestATakeThatNoColleagueCanReadGoesWithItsTips`).

An opened source also showed its owner as of the last look, which could fall between the two notes of a hand-over. Opening now asks for new notes first, at the cost of one small call (`TestOpeningASourceShowsWhoHasItNow`).
