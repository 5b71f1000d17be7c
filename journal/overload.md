# Overload that feeds itself

**Question for a run at scale.** With links that outlast a stall, and listings that open no stream, how much processor time does a mass return still cost, and where does it go?
