# Launching a phone that is behind

The question for a run at full size: where does a new browser with 3 million stored files spend its processor time before it lists a backlog?
