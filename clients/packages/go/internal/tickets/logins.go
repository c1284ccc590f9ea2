package tickets

import "sync"

// Logins keeps a repeat from running as another user than its first try, since a receipt belongs to its user. Once a
// client's connections have had two users, no try's user is known.
type Logins struct {
	mutex          sync.Mutex
	user, password string
	hasUser        bool
	hasChanged     bool
	repeating      int
}

// LoginsAs makes the logins of a client whose options name its user. The empty name is the default user's.
func LoginsAs(user string) *Logins { return &Logins{user: user, hasUser: true} }

// Admit returns the credentials to log in with. A new user waits until the repeats that are under way have ended.
func (it *Logins) Admit(user, password string) (string, string) {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	if it.repeating == 0 || !it.isOther(user) {
		it.note(user, password)
	}
	return it.user, it.password
}

// NoteCommand records the login that a command makes, if any. That changes the user of only one connection, and cannot
// be put off.
func (it *Logins) NoteCommand(words Words) {
	user, isLogin := words.user()
	if !isLogin {
		return
	}
	it.mutex.Lock()
	defer it.mutex.Unlock()
	if it.hasUser {
		it.hasChanged = it.hasChanged || it.isOther(user)
	} else {
		it.note(user, "")
	}
}

func (it *Logins) note(user, password string) {
	it.hasChanged = it.hasChanged || it.isOther(user)
	it.user = user
	it.password = password
	it.hasUser = true
}

func (it *Logins) isOther(user string) bool {
	isDefault := func(name string) bool { return name == "" || name == "default" }
	return it.hasUser && user != it.user && !(isDefault(user) && isDefault(it.user))
}

// beginRepeats tells whether a write that may have run can be sent again.
func (it *Logins) beginRepeats() bool {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	it.repeating++
	return !it.hasChanged
}

func (it *Logins) endRepeats() {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	it.repeating--
}
