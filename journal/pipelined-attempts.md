# A weak read pipelines its attempts

## Problem

After a tenth of the routers crash, about 3% of the keys lack a confirmed read. On real machines, over half of the slowest 1% was further attempts after a
response without a quorum. The weakest read needs a response through each of 4 tunnels (R6), and each took a round trip and the last relay's timeout, in turn.

## Design

Once 3 seniors are silent, the remaining attempts leave together. Sending them together would change the rule if their responses counted on arrival: five seniors
need only a second tunnel, and a hostile last relay would have three chances to be that one, by responding first. So `AttemptPipeline` holds a response until its predecessor has
ended. `PipelineModelTest` enumerates the orders of arrival and the losses. A pipelined attempt has no completion rules and may fetch 4 attachments, because it cannot learn from its predecessors.
It needs slack and a token of the hedge budget, which it gets back if the attempt turns out to be needed.
