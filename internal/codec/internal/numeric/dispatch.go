package numeric

// kernels.go specifies each function. Unless it says otherwise, a length is a positive multiple of VectorLength.

// DotProduct returns the dot product of a and the start of b.
func DotProduct(a, b []float32) float32 {
	if hasAVX {
		return dotProductAVX(&a[0], &b[:len(a)][0], len(a))
	}
	return DotProductGeneric(a, b)
}

// Correlate sets products[i] to the dot product of series and data[starts[i]:].
func Correlate(products, series, data []float32, starts []int32) {
	if hasAVX {
		correlateAVX(products[:len(starts)], series, data, starts)
	} else {
		correlateGeneric(products, series, data, starts)
	}
}

// SubtractScaled subtracts factor times source from target.
func SubtractScaled(target, source []float32, factor float32) {
	if hasAVX {
		subtractScaledAVX(target, source[:len(target)], factor)
	} else {
		SubtractScaledGeneric(target, source, factor)
	}
}

// AddScaled adds factor times source to target.
func AddScaled(target, source []float32, factor float32) { SubtractScaled(target, source, -factor) }

// Multiply sets products to the elementwise product of a and b.
func Multiply(products, a, b []float32) {
	if hasAVX {
		multiplyAVX(products, a[:len(products)], b[:len(products)])
	} else {
		multiplyGeneric(products, a, b)
	}
}

// Accumulate adds the product of weights and the row-major matrix to target.
func Accumulate(target, matrix, weights []float32) {
	if hasAVX {
		accumulateAVX(target, matrix[:len(target)*len(weights)], weights)
	} else {
		accumulateGeneric(target, matrix, weights)
	}
}

// DotRectified returns the dot product of b and the positive elements of a.
func DotRectified(a, b []float32) float32 {
	if hasAVX {
		return dotRectifiedAVX(&a[0], &b[:len(a)][0], len(a))
	}
	return dotRectifiedGeneric(a, b)
}

// SumHuber returns the weighted sum of the Huber losses of base plus factor times offsets.
func SumHuber(base, offsets, weights []float32, factor, threshold float32) float32 {
	if hasAVX {
		return sumHuberAVX(base[:len(weights)], offsets[:len(weights)], weights, factor, threshold)
	}
	return sumHuberGeneric(base, offsets, weights, factor, threshold)
}

// Limit clips numbers to ±limit, and replaces NaN and what FlushToZero drops with 0.
func Limit(numbers []float32, limit float32) {
	if hasAVX {
		limitAVX(numbers, limit, minNumber)
	} else {
		limitGeneric(numbers, limit)
	}
}
