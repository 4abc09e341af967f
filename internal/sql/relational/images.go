package relational

import "slices"

func (i *Input) isImage() bool { return i.Kind == InputOldImage || i.Kind == InputNewImage }

// GetImageTarget returns a row image if the statement reads only images of that
// table, and its result for all their rows is the union of its results for the rows of
// each key. Otherwise it returns nil.
func (t *Tree) GetImageTarget() *Input {
	proof := imageProof{keyNames: map[*column]string{}}
	for _, source := range t.listScans() {
		if !source.input.isImage() {
			continue
		}
		if proof.image != nil && proof.image.OID != source.input.OID {
			return nil
		}
		proof.image = source.input
		for _, name := range source.input.relation.Key {
			proof.keyNames[source.findColumns([]string{name})[0]] = name
		}
	}
	if proof.image == nil || !proof.image.relation.IsKeyUnique || !proof.isUnionOverKeys(t.rows) {
		return nil
	}
	return proof.image
}

type imageProof struct {
	image *Input
	// keyNames has the names of the key columns of all scans of images.
	keyNames map[*column]string
}

func readsImages(source operator) bool {
	table, isScan := source.(*scan)
	return isScan && table.input.isImage() || slices.ContainsFunc(listOperands(source), readsImages)
}

// isUnionOverKeys reports whether each row of source comes from the images of exactly one key.
func (p imageProof) isUnionOverKeys(source operator) bool {
	for _, subquery := range listParts[*subquery](source.listExpressions()...) {
		inner, predicates := removeCorrelatedFilters(subquery.plan)
		readsFurtherImages := slices.ContainsFunc(listPlans(listPredicateValues(predicates)...), readsImages)
		if readsImages(subquery.plan) && (readsFurtherImages || !p.isLinkedByKey(inner, predicates)) {
			return false
		}
	}
	switch source := source.(type) {
	case *scan:
		return source.input.isImage()
	case *filter, *project:
		return p.isUnionOverKeys(source.getNode().children[0])
	case *setOperation:
		return source.keyword == unionAll && p.isUnionOverKeys(source.children[0]) && p.isUnionOverKeys(source.children[1])
	case *join:
		if !readsImages(source.left) {
			return source.kind == innerJoin && p.isUnionOverKeys(source.right)
		}
		if !readsImages(source.right) {
			return source.kind != fullJoin && p.isUnionOverKeys(source.left)
		}
		return p.isUnionOverKeys(source.left) && p.isLinkedByKey(source.right, source.predicates)
	default:
		return false
	}
}

// isLinkedByKey reports whether predicates match a row only with rows of inner that have the same key.
func (p imageProof) isLinkedByKey(inner operator, predicates []predicate) bool {
	for _, name := range p.image.relation.Key {
		isEquated := slices.ContainsFunc(predicates, func(condition predicate) bool {
			left, right := condition.splitEquality(inner.listColumns())
			return isOwnEquality(left, right, condition.operator) && p.keyNames[left.getColumn().origin] == name && p.keyNames[right.getColumn().origin] == name
		})
		if !isEquated {
			return false
		}
	}
	return p.isUnionOverKeys(inner)
}
