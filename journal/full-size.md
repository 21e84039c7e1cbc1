# The simulations at full size

**Question.** Does today's mesh keep its promises with 200,000 viewers in the finals, 40,000 in a flash crowd, and 20,000 in the arena?
Beside other work the last two got one core each, and would have taken one to two hours. So they need one 32-core machine to themselves.
