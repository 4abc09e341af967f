# A page store in user space
