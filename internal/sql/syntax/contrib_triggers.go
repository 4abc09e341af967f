package syntax

import (
	"fmt"
	"slices"
)

// TranslateContribTrigger returns the definition of a PL/pgSQL function that does what the C trigger
// function of extension does with arguments. It returns "" if it has no translation.
func TranslateContribTrigger(extension string, arguments []string) string {
	var body string
	switch {
	case extension == "moddatetime" && len(arguments) == 1:
		body = fmt.Sprintf("NEW.%s := CURRENT_TIMESTAMP; ", QuoteIdentifier(arguments[0]))
	case extension == "insert_username" && len(arguments) == 1:
		body = fmt.Sprintf("NEW.%s := CURRENT_USER; ", QuoteIdentifier(arguments[0]))
	case extension == "autoinc" && len(arguments) > 0 && len(arguments)%2 == 0:
		for pair := range slices.Chunk(arguments, 2) {
			// The function draws a second value if the first is 0.
			assignment := fmt.Sprintf("IF coalesce(NEW.%[1]s, 0) = 0 THEN NEW.%[1]s := nextval(%[2]s); END IF; ",
				QuoteIdentifier(pair[0]), QuoteLiteral(pair[1]))
			body += assignment + assignment
		}
	default:
		return ""
	}
	return "CREATE FUNCTION translation() RETURNS trigger LANGUAGE plpgsql AS " + QuoteLiteral("BEGIN "+body+"RETURN NEW; END")
}
