# A delegate's failure shed every channel to its lowest rendition

- **Found by** a model that checked a lead from reading the code.
- **Symptom.** In virtual time, a small pool's delegate was paused three times, for 0.7 to 8 s. In 12 of 16 runs, also at 70% load, the line then went through the protected channels for about 4 s, where it should be held.
- **Cause.** The delegate was also the controller. Its successor held the line only for servers whose reports it had seen, so after 0.5 s it shed for a pool without workers.
  It could also adopt the line that its predecessor had drawn while that was cut off from its workers. The hold that followed then kept the wrong line.
- **Fix.** A new controller that inherits a delegate and counts no worker holds the line as after any failure. It adopts no line from a draining server, which a returning one is. In those 16 runs, only the paused server then showed such a line.
- **On real processes**, a pause of 2 s of such a server shed 30 entries in one of four tries with release 0.3.0, and none in four with the fix.
- **Cost.** If all workers really vanish together with the controller, shedding starts 3.5 s later.
- **Test.** `TestLineIsHeldWhenTheDelegateWasTheController`, `TestLineOfAReturningControllerIsNotAdopted`.
