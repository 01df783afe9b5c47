package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/expression"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/schema/table"
)

// resolveExpressionRules returns a copy of plan in which each rule whose condition is an expression watches a computed
// channel with the rule's name. Every device that has the expression's channels gets it.
func (r *renderer) resolveExpressionRules(plan *Plan) (*Plan, error) {
	resolved := *plan
	resolved.Sites = slices.Clone(plan.Sites)
	getUnits := sync.OnceValue(func() channelUnits { return readChannelUnits(plan, r.archivedLists) })
	var problems []error
	for index := range resolved.Sites {
		site := &resolved.Sites[index]
		err := r.resolveSiteRules(site, getUnits)
		if err = cmp.Or(err, config.ValidateAlarmRules(site.Name, site.Alarms)); err != nil {
			problems = append(problems, fmt.Errorf("site %q: %w", site.Name, err))
		}
	}
	return &resolved, errors.Join(problems...)
}

func (r *renderer) resolveSiteRules(site *Site, getUnits func() channelUnits) error {
	if len(site.Alarms) == 0 {
		return nil
	}
	site.Alarms, site.Devices = slices.Clone(site.Alarms), slices.Clone(site.Devices)
	lists, channels := make([][]table.ChannelRow, len(site.Devices)), make([][]schema.Channel, len(site.Devices))
	for index, group := range site.Devices {
		var err error
		if lists[index], err = table.ReadChannelRows(group.Channels, group.ChannelsEncoding); err != nil {
			return err
		}
		channels[index] = table.ListChannels(lists[index])
	}
	var problems []error
	for index := range site.Alarms {
		var err error
		rule := &site.Alarms[index]
		switch {
		case rule.ChannelExpression != "":
			err = errors.New("channel_expression is set by `apply`; write the expression as the condition")
		case !isComparison(rule.Condition, channels):
			err = r.addRuleChannel(site, lists, rule)
		default:
			err = checkNotArithmetic(rule.Condition, lists)
			r.appendPlannedUnit(site, channels, rule, getUnits)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("alarm rule %q: %w", rule.Name, err))
		}
	}
	return errors.Join(problems...)
}

// isRuleChannel reports whether channel, of the schema of g, is that of an expression rule.
func (g *DeviceGroup) isRuleChannel(channel *schema.Channel) bool {
	return slices.Contains(g.ruleChannels, table.RuleChannel{Name: channel.Name, Expression: channel.Expression})
}

// isComparison reports whether text compares streams with a number, so that shore can evaluate it by itself.
func isComparison(text string, lists [][]schema.Channel) bool {
	rule, err := alarmrule.Rule{Name: "rule", Condition: text}.Compile()
	if err != nil {
		return false
	}
	reach := rule.NewReach("")
	for _, channels := range lists {
		reach.AddChannels(channels, nil)
	}
	return reach.CheckForm() == nil
}

// checkNotArithmetic fails if the pattern of a comparison is a product of channels too, as in "current*3 > 1000".
func checkNotArithmetic(text string, lists [][]table.ChannelRow) error {
	for index := 0; strings.Contains(text, "*") && index < len(lists); index++ {
		if _, err := table.AppendRuleChannels(lists[index],
			table.RuleChannel{Name: "*", Expression: text}); err == nil {
			return fmt.Errorf("in %q, * can be a wildcard or a product; put spaces around a product's, "+
				"or */*/ before a pattern", text)
		}
	}
	return nil
}

// addRuleChannel takes the channel lists of site.Devices.
func (r *renderer) addRuleChannel(site *Site, lists [][]table.ChannelRow, rule *alarmrule.Rule) error {
	if rule.Deadband != 0 {
		return errors.New("an expression has no deadband; use off_delay, or compare a computed channel with a number")
	}
	const prefix = "the condition is neither one comparison of a channel with a number nor an expression"
	channel := table.RuleChannel{Name: rule.Name, Expression: rule.Condition}
	var omissions []error
	for index, rows := range lists {
		group := &site.Devices[index]
		switch _, err := table.AppendRuleChannels(rows, channel); {
		case errors.Is(err, expression.ErrUnknownChannel):
			omissions = append(omissions, fmt.Errorf("%s: %w", group.Channels, err))
		case err != nil:
			return fmt.Errorf("%s: %s: %w", prefix, group.Channels, err)
		default:
			group.ruleChannels = append(slices.Clip(group.ruleChannels), channel)
		}
	}
	if len(omissions) == len(lists) {
		return fmt.Errorf("%s: %w", prefix, cmp.Or(errors.Join(omissions...), errors.New("the site has no device")))
	}
	for _, omission := range omissions {
		r.warnings = append(r.warnings,
			fmt.Sprintf("site %q: alarm rule %q omits the devices of %v", site.Name, rule.Name, omission))
	}
	rule.Message = cmp.Or(rule.Message, strings.Join(strings.Fields(rule.Condition), " "))
	rule.ChannelExpression, rule.Condition = rule.Condition, pattern.JoinStream(site.Name, "*", rule.Name)+" != 0"
	return nil
}
