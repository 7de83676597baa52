# Five times the customer

## The question

What breaks first with 300 million coins and 10 million wallets, and does `growth` heal in 12 s? One table takes 14 GB of memory, so 25 do not fit one machine.
The smallest fleet that answers it is the workload's own: 25 eight-core servers and 28 four-core wallet machines, with an MTU of 1,500.
The same fleet then shows where a wiped server of 60 million coins spends its time.
